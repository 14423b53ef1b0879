# One rule for starts

A push has proof of its start, or it is refused unless somebody takes it on trust. Right and wrong adapters can be the same bytes,
so no rule on the saved files can tell them apart.
