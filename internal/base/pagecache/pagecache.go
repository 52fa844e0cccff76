// Package pagecache drops files from the kernel's page cache, without privileges.
// It leaves dirty pages alone, so it never changes what a read returns.
package pagecache
