package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// Shape is a family of distributions.
type Shape uint8

// The shapes, with the meaning of a Distribution's parameters.
const (
	Constant  Shape = iota + 1 // First is the value.
	Uniform                    // First and Second are the inclusive bounds.
	Lognormal                  // First is the median and Second is sigma.
)

// Distribution is a distribution of amounts, written `500`, `uniform(1, 100)` or `lognormal(2500, 1.3)`.
type Distribution struct {
	Shape         Shape
	First, Second float64
}

var distributionPattern = regexp.MustCompile(`^(?:([0-9]+)|(uniform)\(([0-9]+), *([0-9]+)\)|lognormal\(([0-9]+), *([0-9.]+)\))$`)

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Distribution) UnmarshalYAML(node *yaml.Node) error {
	var text string
	if err := node.Decode(&text); err != nil {
		return err
	}
	syntaxError := fmt.Errorf("line %d: distribution is %q, expected an integer, uniform(min, max) or lognormal(median, sigma)",
		node.Line, text)
	var first, second string
	switch match := distributionPattern.FindStringSubmatch(text); {
	case match == nil:
		return syntaxError
	case match[1] != "":
		d.Shape, first, second = Constant, match[1], "0"
	case match[2] != "":
		d.Shape, first, second = Uniform, match[3], match[4]
	default:
		d.Shape, first, second = Lognormal, match[5], match[6]
	}
	var firstError, secondError error
	d.First, firstError = strconv.ParseFloat(first, 64)
	d.Second, secondError = strconv.ParseFloat(second, 64)
	if firstError != nil || secondError != nil {
		return syntaxError
	}
	return nil
}

func (d Distribution) drawAmount(random *source) int64 {
	switch d.Shape {
	case Uniform:
		return int64(d.First) + int64(random.drawIndex(int(d.Second-d.First)+1))
	case Lognormal:
		return clampAmount(d.First * math.Exp(d.Second*random.drawNormal()))
	default:
		return int64(d.First)
	}
}

func (d Distribution) getMean() float64 {
	switch d.Shape {
	case Uniform:
		return (d.First + d.Second) / 2
	case Lognormal:
		return d.First * math.Exp(d.Second*d.Second/2)
	default:
		return d.First
	}
}

func clampAmount(amount float64) int64 { return int64(min(max(math.Round(amount), 1), MaxAmount)) }

// source is SplitMix64. Unlike math/rand, it can be seeded per account without an allocation.
type source uint64

// Domains keep the values that are derived from one seed independent of each other.
const (
	homeDomain = iota + 1
	balanceDomain
	travelDomain
	driftDomain
	trafficDomain
)

// deriveSource returns a source that is independent of every other key's.
func deriveSource(seed source, key uint64) source {
	mixed := source(seed.drawUint64() ^ key)
	return source(mixed.drawUint64())
}

func (s *source) drawUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	value := uint64(*s)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawFloat returns a value in [0, 1).
func (s *source) drawFloat() float64 { return float64(s.drawUint64()>>11) / (1 << 53) }

func (s *source) drawBool(probability float64) bool {
	return probability > 0 && s.drawFloat() < probability
}

func (s *source) drawIndex(count int) int { return int(s.drawUint64() % uint64(count)) }

// drawOtherIndex returns an index below count other than excluded, if there is one.
func (s *source) drawOtherIndex(count, excluded int) int {
	if count == 1 {
		return excluded
	}
	return (excluded + 1 + s.drawIndex(count-1)) % count
}

func (s *source) drawExponential() float64 { return -math.Log(1 - s.drawFloat()) }

// drawNormal uses the Box-Muller transform.
func (s *source) drawNormal() float64 {
	return math.Sqrt(2*s.drawExponential()) * math.Cos(2*math.Pi*s.drawFloat())
}

// drawWeightedIndex returns an index of weights, which have a positive sum, in proportion to its weight.
func (s *source) drawWeightedIndex(weights []float64) int {
	var sum float64
	for _, weight := range weights {
		sum += weight
	}
	remainder, lastPositive := s.drawFloat()*sum, 0
	for index, weight := range weights {
		if remainder < weight {
			return index
		}
		if weight > 0 {
			lastPositive = index
		}
		remainder -= weight
	}
	return lastPositive // Reached only through rounding.
}

// resolveWeights returns one weight per region. Regions that weights does not name inherit the weights of the names
// that regions lacks, largest first and cyclically, so that a file stays as uneven on any cluster. If every name is
// in regions, the other regions get 0.
func resolveWeights(weights Weights, regions []string) []float64 {
	var unmatched []float64
	for name := range maps.Keys(weights) {
		if !slices.Contains(regions, name) {
			unmatched = append(unmatched, weights[name])
		}
	}
	slices.SortFunc(unmatched, func(a, b float64) int { return cmp.Compare(b, a) })
	resolved, inheritedCount := make([]float64, len(regions)), 0
	for index, region := range regions {
		weight, named := weights[region]
		if !named && len(unmatched) > 0 {
			weight = unmatched[inheritedCount%len(unmatched)]
			inheritedCount++
		}
		resolved[index] = weight
	}
	if slices.Max(resolved) == 0 {
		return slices.Repeat([]float64{1}, len(regions))
	}
	return resolved
}

// zipf draws ranks in constant time and memory by rejection-inversion (Hörmann and Derflinger, 1996).
// math/rand's Zipf requires an exponent above 1.
type zipf struct {
	count           int
	exponent        float64
	lowest, highest float64 // Bounds of the integral of x^-exponent.
}

func newZipf(count int, exponent float64) zipf {
	z := zipf{count: count, exponent: exponent}
	z.lowest, z.highest = z.computeIntegral(1.5)-1, z.computeIntegral(float64(count)+0.5)
	return z
}

func (z *zipf) computeIntegral(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(integral float64) float64 {
	if z.exponent == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p(max(integral*(1-z.exponent), -1)) / (1 - z.exponent))
}

// drawRank returns a rank below count, with probability proportional to (rank+1)^-exponent.
func (z *zipf) drawRank(random *source) int {
	if z.exponent == 0 {
		return random.drawIndex(z.count)
	}
	for {
		integral := z.lowest + random.drawFloat()*(z.highest-z.lowest)
		x := z.invertIntegral(integral)
		rank := min(max(math.Round(x), 1), float64(z.count))
		// The density is convex, so the upper half of a rank's interval is always accepted.
		if x >= rank || integral >= z.computeIntegral(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}
