# app-976: the banner named one of several urgent conversations

Fixed. See [the decision](../app-says-who-has-it.md#smaller-ones).
