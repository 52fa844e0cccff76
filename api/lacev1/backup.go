package lacev1

// A backup is a plain HTTP download, not an RPC. It needs the rights administer and read_content.
const (
	// BackupPath answers GET with a tar archive. The query graph=false leaves out the shared graph.
	BackupPath = "/backup"
	// BackupErrorTrailer is the HTTP trailer that says why an archive is incomplete.
	BackupErrorTrailer = "Lace-Error"
)
