# permit-954: a leaver's unused invite still joined

See [Doubt holds mail](../doubt-holds-mail.md).
