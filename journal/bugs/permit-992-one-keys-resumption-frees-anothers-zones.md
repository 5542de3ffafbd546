# permit-992: one key's resumption freed another's zones

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
