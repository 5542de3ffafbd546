# app-971: the app kept a subscription under the old key

Fixed. See [whom a refusal concerns](../push-bridge.md#whom-a-refusal-concerns).
