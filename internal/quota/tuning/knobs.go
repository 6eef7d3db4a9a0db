package tuning

import (
	"os"
	"strconv"
)

var C [64]int

func X(k string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(k), 64); err == nil {
		return v
	}
	return d
}

var (
	xAgain      = X("again", 0)
	xAgainAge   = X("againage", 0.1)
	xReserve    = X("reserve", 0)
	xRoom       = X("room", 0.7)
	xBoost      = X("boost", 1)
	xBeat       = X("beat", 20)
	xMidK       = X("midk", 2.2)
	xLateG      = X("lateg", 0)
	xStray      = X("stray", 0.12)
	xAhead      = X("ahead", 0.27)
	xMargin     = X("margin", 0.7)
	xNoise      = X("noise", 0.8)
	xLate       = X("late", 0.07)
	xLaterM     = X("laterm", 0.2)
	xSoonM      = X("soonm", 1.4)
	xSurgeFor   = X("surgefor", 2)
	xSurgeClump = X("surgeclump", 0)
	xNearFloor  = X("nearfloor", 4)
	xPerSec     = X("persec", 0.05)
	xLast       = X("last", 0.005)
	xHalf       = X("half", 0.5)
	xFavour     = X("favour", 1)
	xMore       = X("more", 1)
)
