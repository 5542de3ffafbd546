# permit-951: a namesake's row gave a leaver's phone her mission

See [Doubt holds mail](../doubt-holds-mail.md).
