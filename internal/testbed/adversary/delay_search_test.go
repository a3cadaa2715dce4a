package adversary

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var strategyCount = flag.Int("strategy-count", 0, "the number of random strategies that TestSearchDelayStrategies runs")

// colludingCluster is a cluster whose first f operators run the worst-delay behavior. It is their Coalition.
type colludingCluster struct {
	*refereetest.Cluster
	plan      cheat.Plan
	colluders map[signature.PublicKey]*operator
	// slowMemberDelay is added to the acknowledgements of the last operator, which is honest.
	slowMemberDelay time.Duration
	// linkDelay is added to every message.
	linkDelay time.Duration
	// isForwarding is set while a message that has passed a colluder's interceptor is sent.
	isForwarding bool
	// draftArrivalTime is that of the latest draft, which a later one must not overtake.
	draftArrivalTime time.Duration
	cost             sessionCost
}

type sessionCost struct {
	latency time.Duration
	// proofCount counts honest dealers' justifications, and excludedCount honest dealers that did not qualify.
	proofCount, draftCount, excludedCount int
}

func (c *colludingCluster) GetPlan() *cheat.Plan    { return &c.plan }
func (c *colludingCluster) GetTime() time.Time      { return c.ReadWallClock() }
func (c *colludingCluster) ReportEvent(cheat.Event) {}

func (c *colludingCluster) LoadKeys(name string) (*identity.KeyFile, error) {
	return c.KeyFiles[name], nil
}

// colluderPort connects both sides of an interceptor to the cluster's network.
type colluderPort struct {
	message.Handler
	cluster *colludingCluster
	key     signature.PublicKey
}

func (p colluderPort) Send(to signature.PublicKey, m message.Message) {
	p.cluster.forwardMessage(p.key, to, m)
}

func (p colluderPort) HandleMessage(from signature.PublicKey, m message.Message) {
	p.cluster.forwardMessage(from, p.key, m)
}

func (c *colludingCluster) forwardMessage(from, to signature.PublicKey, m message.Message) {
	c.isForwarding = true
	c.SendMessage(from, to, m)
	c.isForwarding = false
}

func startColludingCluster(t *testing.T, faultLimit int, parameters delayParameters) *colludingCluster {
	c := &colludingCluster{colluders: make(map[signature.PublicKey]*operator), Cluster: refereetest.StartCluster(t,
		refereetest.Options{CommitteeSize: 3*faultLimit + 1, Threshold: 2*faultLimit + 1})}
	c.Intercept = c.interceptMessage
	c.measureSession() // Gives the delay estimates a sample.
	group := cheat.Group{Behavior: cheat.WorstDelay, Probability: 1}
	for _, admitted := range c.Genesis.Operators[:faultLimit] {
		port := colluderPort{cluster: c, key: admitted.SigningKey}
		colluder := NewOperator(Options{Name: admitted.Name, Genesis: c.Genesis, Loop: &c.Loop, Network: port, Coalition: c,
			Logger: slog.New(slog.DiscardHandler)}).(*ecdsaSigner).operator
		colluder.WrapHandler(port)
		c.colluders[port.key], group.Nodes = colluder, append(group.Nodes, admitted.Name)
	}
	c.plan = cheat.Plan{Groups: []cheat.Group{group}, StartTime: c.GetTime()}
	c.assignStrategies(parameters)
	return c
}

// assignStrategies distributes strategies among the colluders in turn, for the sessions that follow.
func (c *colludingCluster) assignStrategies(strategies ...delayParameters) {
	for index, admitted := range c.Genesis.Operators[:len(c.colluders)] {
		c.colluders[admitted.SigningKey].delayVariants = map[cheat.Behavior][]delayParameters{
			cheat.WorstDelay: {strategies[index%len(strategies)]}}
	}
}

// interceptMessage routes the colluders' messages through their interceptors. Computation takes no virtual time, so
// it adds an assumed duration to each honest answer.
func (c *colludingCluster) interceptMessage(m *refereetest.Message) {
	sender, receiver := c.colluders[m.From], c.colluders[m.To]
	m.Delay += c.linkDelay
	switch {
	case c.isForwarding && receiver != nil:
		m.Delay = 0
	case c.isForwarding:
	case sender != nil:
		m.IsDropped = true
		sender.Send(m.To, m.Content)
	case receiver != nil:
		m.IsDropped = true
		c.Loop.Schedule(m.Delay, func() { receiver.HandleMessage(m.From, m.Content) })
	default:
		c.chargeComputation(m)
	}
}

func (c *colludingCluster) chargeComputation(m *refereetest.Message) {
	switch content := m.Content.(type) {
	case *message.DealResponse:
		m.Delay += 3 * time.Millisecond
	case *message.AcknowledgementSubmission:
		m.Delay += 8 * time.Millisecond
		if m.From == c.Genesis.Operators[len(c.Operators)-1].SigningKey {
			m.Delay += c.slowMemberDelay
		}
	case *message.JustificationSubmission:
		m.Delay += 25 * time.Millisecond
		c.cost.proofCount++
	case *message.KeyVerificationRequest:
		if content.Draft != nil {
			m.Delay += time.Duration(5+3*min(len(content.Justifications), 7)) * time.Millisecond
			m.Delay = max(m.Delay, c.draftArrivalTime-c.Loop.Now())
			c.draftArrivalTime = c.Loop.Now() + m.Delay
			c.cost.draftCount++
		}
	}
}

func (c *colludingCluster) measureSession() sessionCost {
	c.Helper()
	c.cost = sessionCost{}
	startTime := c.Loop.Now()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(startTime)), time.Minute))
	c.cost.latency = c.Loop.Now() - startTime
	key := c.GetKey(c.Leader, fmt.Sprint(startTime))
	for index, dealer := range key.Descriptor.Members {
		if c.colluders[dealer.SigningKey] == nil && !key.Record.GetQualified().Contains(protocol.Index(index+1)) {
			c.cost.excludedCount++
		}
	}
	c.RequireEqual("the number of verdicts", len(c.Leader.GetView().Registry.Verdicts), 0)
	return c.cost
}

func drawDelayParameters(random *rand.Rand) delayParameters {
	drawDelay := func(milliseconds ...int) time.Duration {
		return time.Duration(milliseconds[random.IntN(len(milliseconds))]) * time.Millisecond
	}
	const never = int(withheld / time.Millisecond)
	return delayParameters{
		dealingDelay:     drawDelay(0, 22, 22, 27, 33, 40, 60, 75, never),
		lateDealingDelay: drawDelay(0, 3, 10, 15, 17, 50, 150, 240),
		forgeryDelay:     drawDelay(0, 5, 12, never), splitsRecipients: random.IntN(2) == 0,
		answerDelay:    drawDelay(0, 0, 22, 200, never),
		acceptanceTime: drawDelay(180, 240, 246, never, never), acceptanceInterval: drawDelay(0, 0, 5, 9),
		justificationTime:     drawDelay(0, 160, 180, 184, 230, never),
		justificationInterval: drawDelay(0, 0, 3, 14, 27), corruptsUnsignedProof: random.IntN(3) == 0,
		targetsDealers: random.IntN(8) == 0, feignsCooperation: random.IntN(4) == 0,
		rejectsHeaders: random.IntN(4) == 0, withholdsLastDealing: random.IntN(2) == 0,
	}
}

func requireNoExclusion(c *colludingCluster, cost sessionCost) {
	c.Helper()
	c.RequireEqual("the number of excluded honest dealers", cost.excludedCount, 0)
}

// With -v and -strategy-count, it logs the cost of each strategy, also with a slow honest member, slow links and load.
func TestSearchDelayStrategies(t *testing.T) {
	if *strategyCount == 0 {
		t.Skip("-strategy-count is 0")
	}
	for seed := range uint64(*strategyCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			parameters := drawDelayParameters(rand.New(rand.NewPCG(seed, 0)))
			c := startColludingCluster(t, 10, parameters)
			const delay = 40 * time.Millisecond
			for index, delays := range [][2]time.Duration{{0, 0}, {delay, 0}, {0, delay}, {delay, 0}} {
				isBusy := index == 3
				if isBusy {
					c.SaturateProcessors()
				}
				c.slowMemberDelay, c.linkDelay = delays[0], delays[1]
				cost := c.measureSession()
				t.Logf("slow member %v,link=%v,busy=%t: %d ms, %d proofs, %d drafts, %d excluded, seed %d %+v",
					c.slowMemberDelay, c.linkDelay, isBusy, cost.latency.Milliseconds(), cost.proofCount, cost.draftCount,
					cost.excludedCount, seed, parameters)
				requireNoExclusion(c, cost)
			}
		})
	}
}

// The colluders change their strategies with every session, so each meets the estimates that earlier ones have left.
// In every second session, they follow two strategies at once. The second half of the sessions is under load.
func TestSearchChangingStrategies(t *testing.T) {
	const sessionCount = 16
	for seed := range uint64(*strategyCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 1)), startColludingCluster(t, 10, delayParameters{})
			for index := range sessionCount {
				if index == sessionCount/2 {
					c.SaturateProcessors()
				}
				strategies := []delayParameters{drawDelayParameters(random), drawDelayParameters(random)}[:1+index%2]
				c.assignStrategies(strategies...)
				cost := c.measureSession()
				t.Logf("changing,busy=%t: %d ms, %d proofs, %d drafts, %d excluded, seed %d, session %d %+v",
					index >= sessionCount/2, cost.latency.Milliseconds(), cost.proofCount, cost.draftCount, cost.excludedCount,
					seed, index, strategies)
				requireNoExclusion(c, cost)
			}
		})
	}
}

// With t dealers that need no justification, the grace period for proofs could start before any was requested.
func TestColludersCannotExcludeTargetedDealers(t *testing.T) {
	c := startColludingCluster(t, 3, delayParameters{targetsDealers: true, acceptanceTime: withheld})
	for _, c.linkDelay = range []time.Duration{0, 40 * time.Millisecond, 100 * time.Millisecond} {
		for _, c.slowMemberDelay = range []time.Duration{0, 130 * time.Millisecond} {
			c.RequireEqual(fmt.Sprintf("with linkDelay %v and slowMemberDelay %v, the number of excluded honest dealers",
				c.linkDelay, c.slowMemberDelay), c.measureSession().excludedCount, 0)
		}
	}
}

// The colluders deal late, and then accept one more dealer every 9 ms.
func TestColludersCannotMakeABusyRunnerRepeatItsDraft(t *testing.T) {
	const maxRequestCount = 3 // The early draft, and each of two drafts that are signed.
	c := startColludingCluster(t, 10, delayParameters{dealingDelay: 60 * time.Millisecond,
		lateDealingDelay: 150 * time.Millisecond, forgeryDelay: withheld, splitsRecipients: true,
		acceptanceTime: 246 * time.Millisecond, acceptanceInterval: 9 * time.Millisecond,
		justificationTime: 184 * time.Millisecond, justificationInterval: 14 * time.Millisecond})
	c.SaturateProcessors()
	if cost := c.measureSession(); cost.draftCount > maxRequestCount || cost.excludedCount > 0 {
		t.Fatalf("the cost is %+v, expected at most %d drafts and no exclusion", cost, maxRequestCount)
	}
}

// One colluder justifies in time, but exceeds the size limit. All then accept each other just before the deadline.
func TestColludersCannotReplaceASignedDraftAtTheDeadline(t *testing.T) {
	strategy := delayParameters{forgeryDelay: withheld, splitsRecipients: true, acceptanceTime: withheld,
		justificationTime: 180 * time.Millisecond, justificationInterval: 14 * time.Millisecond}
	c := startColludingCluster(t, 10, strategy)
	expected := c.measureSession()
	strategy.acceptanceTime = dkg.MinComplaintWindow - 4*time.Millisecond
	c.assignStrategies(strategy)
	if cost := c.measureSession(); cost.draftCount != expected.draftCount || cost.excludedCount > 0 {
		t.Fatalf("the cost is %+v, expected the %d drafts of a session without the acceptance", cost, expected.draftCount)
	}
}

// Nine colluders count as honest. They justify late and one after another, and the tenth never does.
func TestColludersCannotStretchTheTimeForProofs(t *testing.T) {
	const limit = 3 * dkg.MinComplaintWindow
	c := startColludingCluster(t, 10, delayParameters{feignsCooperation: true, acceptanceTime: withheld,
		justificationTime: 230 * time.Millisecond, justificationInterval: 27 * time.Millisecond})
	c.SaturateProcessors()
	if cost := c.measureSession(); cost.latency > limit || cost.excludedCount > 0 {
		t.Fatalf("the cost is %+v, expected at most %v and no exclusion", cost, limit)
	}
}

// The colluders accept each other and reject the honest dealers, so t dealers qualify after eleven honest proofs.
func TestFloodCausesOneDraft(t *testing.T) {
	const maxRequestCount = 2 // The early draft, and the request to sign it.
	c := startColludingCluster(t, 10, delayParameters{forgeryDelay: withheld, justificationTime: withheld})
	c.Intercept = func(m *refereetest.Message) {
		c.interceptMessage(m)
		if sent, isProof := m.Content.(*message.JustificationSubmission); isProof {
			m.Delay += time.Duration(sent.Justification.Receipt.Dealer) * time.Millisecond
		}
	}
	if cost := c.measureSession(); cost.draftCount > maxRequestCount || cost.excludedCount > 0 {
		t.Fatalf("the cost is %+v, expected at most %d drafts and no exclusion", cost, maxRequestCount)
	}
}

// The t-th answer to the headers is that of the slow member, but the silent ones' complaint windows start earlier.
func TestSlowHonestMemberDoesNotPostponeComplaintWindows(t *testing.T) {
	const limit = 330 * time.Millisecond
	c := startColludingCluster(t, 10, delayParameters{dealingDelay: 22 * time.Millisecond, forgeryDelay: withheld,
		answerDelay: withheld, acceptanceTime: withheld, justificationTime: withheld})
	c.slowMemberDelay = 40 * time.Millisecond
	for range 3 {
		if cost := c.measureSession(); cost.latency > limit || cost.excludedCount > 0 {
			t.Fatalf("the cost is %+v, expected at most %v and no exclusion", cost, limit)
		}
	}
}

// The colluders deal late, and nine accept all dealings once they are the recipients. Then 30 dealers justify, which
// exceeds the size limit.
func TestSizeLimitDropsFormerRecipientsFirst(t *testing.T) {
	c := startColludingCluster(t, 10, delayParameters{dealingDelay: 40 * time.Millisecond,
		lateDealingDelay: 10 * time.Millisecond, forgeryDelay: 12 * time.Millisecond, answerDelay: 22 * time.Millisecond,
		feignsCooperation: true, acceptanceTime: 240 * time.Millisecond, justificationTime: 160 * time.Millisecond,
		justificationInterval: 3 * time.Millisecond})
	requireNoExclusion(c, c.measureSession())
}
