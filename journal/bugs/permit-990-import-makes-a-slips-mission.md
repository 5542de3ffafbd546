# permit-990: an import made a mission of a slip

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
