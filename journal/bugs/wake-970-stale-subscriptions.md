# wake-970: one stale subscription kept `status` degraded

Fixed. See [whom a refusal concerns](../push-bridge.md#whom-a-refusal-concerns).
