# permit-991: nothing cleared a roster's refusal

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
