# permit-957: a late repeat revoked an edge's new grant

Fixed. See [doubt holds mail](../doubt-holds-mail.md#defaults).
