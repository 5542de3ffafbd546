# permit-959: a refused sync spent its key

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
