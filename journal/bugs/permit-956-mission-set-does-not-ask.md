# permit-956: `mission set` ended edges unasked

See [Doubt holds mail](../doubt-holds-mail.md).
