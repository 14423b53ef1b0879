"""Parameters that pack a layer's experts, and routers. Each is a stack of matrices. See journal/packed-experts.md."""
