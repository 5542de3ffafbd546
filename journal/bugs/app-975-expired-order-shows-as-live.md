# app-975: an expired order showed as urgent and live

Fixed. See [the decision](../app-says-who-has-it.md#out-of-date).
