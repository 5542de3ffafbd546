# permit-955: a late repeat without a key destroyed the name's next phone

See [Doubt holds mail](../doubt-holds-mail.md).
