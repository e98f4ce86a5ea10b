// Like background_job.c, with a goroutine that encodes, decodes and sorts entities. Usage: background_job ROUNDS PORT
package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sort"
	"strconv"
	"sync/atomic"
	"time"
)

type Entity struct {
	Name string
	X, Y int
}

func runJob(roundCount int) int {
	total := 0
	for round := 0; round < roundCount; round++ {
		var entities []Entity
		for index := 0; index < 5000; index++ {
			entities = append(entities, Entity{fmt.Sprint("entity", (index+round)*7919%5000), index, index % 500})
		}
		text, err := json.Marshal(entities)
		if err != nil || json.Unmarshal(text, &entities) != nil {
			os.Exit(1)
		}
		sort.Slice(entities, func(first, second int) bool { return entities[first].Name < entities[second].Name })
		total += entities[77].Y
	}
	return total
}

func main() {
	roundCount, _ := strconv.Atoi(os.Args[1])
	port, _ := strconv.Atoi(os.Args[2])
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		panic(err)
	}
	var player atomic.Pointer[net.UDPAddr]
	var finishedCount, result atomic.Int64
	go func() {
		buffer := make([]byte, 64)
		for {
			length, address, err := socket.ReadFromUDP(buffer)
			if err != nil {
				continue
			}
			player.Store(address)
			if string(buffer[:length]) == "job" {
				go func() {
					result.Store(int64(runJob(roundCount)))
					finishedCount.Add(1)
				}()
			}
		}
	}()
	for range time.Tick(time.Second / 30) {
		if address := player.Load(); address != nil {
			socket.WriteToUDP([]byte(fmt.Sprint(finishedCount.Load(), result.Load())), address)
		}
	}
}
