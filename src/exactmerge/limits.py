"""The stated limits. Input past one is refused before it is read any further."""

MIB = 1 << 20

RANK = 256  # The largest `max_rank` that a model may set.
EXAMPLES = 10**12
NAME_CHARACTERS = 64
MATRICES = 1 << 16
SHARDS = 1 << 16
MATRIX_ENTRIES = 1 << 30
SCALE = 1e9
LEAST_SCALE = 1e-20  # but for zero. With the least float32 factors, a mean's square is then still normal in float64.
FACTOR_NORM = 1e15  # Keeps every product far inside float64's range.
CANCELLATION = 1e4  # How far |s| |B| |A| may exceed the largest update allowed.
RECENT_ADAPTERS = 8  # Of each site, the last so many are refused if they come again.
ALL_ROUNDS = 1 << 31  # stands in an approval for the round under way and every later one
SAMPLE = 10_000  # sites that a round draws. They are listed in one value of the ledger.
CARRIED_VERSIONS = 4  # Work is dropped once it began more versions ago. See journal/carrying-rule.md.

MODEL_BYTES = 1 << 39
UPLOAD_BYTES = 8192 * MIB
WITHDRAWALS = 10_000  # of one site. Their ids are one value of the ledger, of up to 350 KB.
BUDGETS = 1_000  # of privacy, that one site can pay from
SITE_JSON_BYTES = 16 * 1024  # of a score or a charge, which every site may send at once
JSON_BYTES = 8 * MIB
LAYOUT_BYTES = 64 * MIB
ADAPTER_CONFIG_BYTES = 1 * MIB
SAFETENSORS_HEADER_BYTES = 32 * MIB  # 256 bytes for each factor of the most matrices
HTTP_LINE_BYTES = 8190
HTTP_HEADERS = 64
SITES_PER_REQUEST = 10_000
ADMINS = 10_000

IDLE_S = 30.0  # A connection that makes no progress for this long is closed.
PROGRESS_BYTES = 4096  # The least that counts as progress in a body.
LONGEST_WAIT_S = 50.0  # Of one long poll; under the 60 s at which proxies usually give up.
QUEUE_S = 20.0  # The longest that a request waits for room before it is told to try again.
PLATEAU = 1000  # versions without an improvement that a policy may wait for
