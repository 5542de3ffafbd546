# app-973: a lead's reply to a private report went to the whole mission

Fixed. See [the decision](../app-says-who-has-it.md#who-gets-a-reply).
