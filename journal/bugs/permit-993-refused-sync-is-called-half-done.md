# permit-993: 0.6.0's command called a refused sync half done

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
