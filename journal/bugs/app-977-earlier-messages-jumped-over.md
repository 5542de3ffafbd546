# app-977: "Show earlier messages" jumped over what it loaded

Fixed. See [the decision](../app-says-who-has-it.md#smaller-ones).
