//go:build ignore

// This program keeps many WatchBlocks or GetBlock calls open at one node and discards their responses, so that the
// client costs little. It prints the node's CPU time before and during the calls, and the bytes of each stream.
//
//	go run main.go -url https://127.0.0.1:12001 -ca api-ca.crt -token token -pid 123 -count 30 -mode feed
package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getCPUSeconds(pid int) float64 {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	return float64(must(strconv.Atoi(fields[13]))+must(strconv.Atoi(fields[14]))) / 100
}

func appendField(data []byte, number byte, value []byte) []byte {
	return append(append(data, number<<3|2, byte(len(value))), value...)
}

func main() {
	url, caPath, tokenPath := flag.String("url", "", ""), flag.String("ca", "", ""), flag.String("token", "", "")
	pid, count := flag.Int("pid", 0, "of the node"), flag.Int("count", 30, "calls")
	mode := flag.String("mode", "feed", "feed, suffix, creator or wait")
	creator := flag.String("creator", "", "the member of the modes creator and wait")
	duration := flag.Duration("duration", 5*time.Second, "of each measurement")
	flag.Parse()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(*caPath)))
	token := strings.TrimSpace(string(must(os.ReadFile(*tokenPath))))

	procedure, contentType, body := "WatchBlocks", "application/connect+proto", []byte{3 << 3, 1}
	switch *mode {
	case "suffix":
		body = append(body, 5<<3, 1)
	case "creator":
		body = appendField(body, 1, appendField(nil, 1, []byte(*creator)))
	case "wait":
		procedure, contentType = "GetBlock", "application/proto"
		body = appendField(appendField(nil, 1, []byte(*creator+":999999999")), 2, []byte{1 << 3, 100})
	}
	if *mode != "wait" {
		body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}

	byteCounts := make([]atomic.Int64, *count)
	measure := func() (cores float64, rates []float64) {
		start := getCPUSeconds(*pid)
		for index := range byteCounts {
			byteCounts[index].Store(0)
		}
		time.Sleep(*duration)
		for index := range byteCounts {
			rates = append(rates, float64(byteCounts[index].Load())/duration.Seconds()/1e6)
		}
		return (getCPUSeconds(*pid) - start) / duration.Seconds(), rates
	}
	idleCores, _ := measure()
	var endedCount atomic.Int64
	var client *http.Client
	for index := range *count {
		if index%max(*count/30, 1) == 0 {
			client = &http.Client{Transport: &http.Transport{
				TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
				HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10},
			}}
		}
		go func(client *http.Client) {
			defer endedCount.Add(1)
			request := must(http.NewRequest("POST", *url+"/lace.v1.LaceService/"+procedure, bytes.NewReader(body)))
			request.Header.Set("Authorization", "Bearer "+token)
			request.Header.Set("Content-Type", contentType)
			response, err := client.Do(request)
			for buffer := make([]byte, 64<<10); err == nil; {
				var size int
				size, err = io.ReadAtLeast(response.Body, buffer, 1)
				byteCounts[index].Add(int64(size))
			}
		}(client)
	}
	time.Sleep(3 * time.Second)
	cores, rates := measure()
	fmt.Printf("%d x %s: %.2f cores before, %.2f during; %.2f to %.2f MB/s each; %d calls have ended\n",
		*count, *mode, idleCores, cores, slices.Min(rates), slices.Max(rates), endedCount.Load())
}
