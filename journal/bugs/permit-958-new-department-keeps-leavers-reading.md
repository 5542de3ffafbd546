# permit-958: a new department kept leavers reading

Fixed. See [doubt holds mail](../doubt-holds-mail.md#review).
