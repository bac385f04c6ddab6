package live

// MaxQueryPeriod is the most offers for each query of a session, while its front sheds load.
const MaxQueryPeriod = 8
