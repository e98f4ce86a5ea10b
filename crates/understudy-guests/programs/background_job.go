// Like background_job.c, with a goroutine that encodes, decodes and sorts entities. Usage: background_job ROUNDS
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sort"
	"strconv"
	"time"
)

type Entity struct {
	Name string
	X, Y int
}

func runJob(roundCount int, jobTimes chan time.Duration) {
	start, total := time.Now(), 0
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
	fmt.Println(total)
	jobTimes <- time.Since(start)
}

func main() {
	roundCount, _ := strconv.Atoi(os.Args[1])
	jobTimes, ticker := make(chan time.Duration, 1), time.NewTicker(time.Second/30)
	previousTime, longestGap := time.Now(), time.Duration(0)
	go runJob(roundCount, jobTimes)
	for len(jobTimes) == 0 {
		<-ticker.C
		now := time.Now()
		if now.Sub(previousTime) > longestGap {
			longestGap = now.Sub(previousTime)
		}
		previousTime = now
	}
	fmt.Fprint(os.Stderr, (<-jobTimes).Microseconds(), longestGap.Microseconds())
}
