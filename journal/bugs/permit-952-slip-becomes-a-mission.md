# permit-952: a spreadsheet's error became a mission

See [Doubt holds mail](../doubt-holds-mail.md).
