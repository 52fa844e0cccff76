//go:build ignore

// Slow_store forwards port 8334 to an S3 server on port 8333, both on loopback. It delays each request by 100 ms, and
// holds it for as long as the file named by its argument exists.
package main

import (
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"time"
)

func main() {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "127.0.0.1:8333"})
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 1024} // By default most requests would open a connection.
	log.Fatal(
		http.ListenAndServe("127.0.0.1:8334", http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			for isDown := true; isDown && request.Context().Err() == nil; {
				time.Sleep(100 * time.Millisecond)
				_, err := os.Stat(os.Args[1])
				isDown = err == nil
			}
			start := time.Now()
			proxy.ServeHTTP(response, request)
			milliseconds := time.Since(start).Milliseconds()
			log.Println(request.Method, request.URL.Path, request.Header.Get("Range"), request.ContentLength, milliseconds)
		})),
	)
}
